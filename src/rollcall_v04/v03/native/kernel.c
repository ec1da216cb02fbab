/* The ledger's loops over millions of rows. They copy, hash and look up; every rule stays in Python.
 *
 * A kernel does items [from, to) of a job, whose fields are all eight bytes wide. It allocates nothing and touches no
 * Python object. Items are independent unless noted, so `spread` may give them to any thread with the same result.
 */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>

#define MOST_THREADS 8
#define AHEAD 16 /* Rows between asking for memory and needing it. */
#define ODD 0x9E3779B97F4A7C15u

const char source_digest[] = SOURCE_DIGEST; /* Of this file. It shows whether the library is up to date. */

typedef void Kernel(const void *job, size_t from, size_t to);

typedef struct {
    Kernel *kernel;
    const void *job;
    size_t count, grain;
    atomic_size_t next;
} Crew;

static void *labour(void *argument) {
    Crew *crew = argument;
    for (size_t from; (from = atomic_fetch_add(&crew->next, crew->grain)) < crew->count;)
        crew->kernel(crew->job, from, crew->count - from < crew->grain ? crew->count : from + crew->grain);
    return NULL;
}

/* Runs a kernel, `grain` items at a time. Its threads end with the call, so the caller is free to fork. */
static void spread(Kernel *kernel, const void *job, size_t count, size_t grain) {
    Crew crew = {kernel, job, count, grain, 0};
    pthread_t threads[MOST_THREADS - 1];
    size_t wanted = count / grain / 2, started = 0;
    cpu_set_t cores;
    if (wanted > MOST_THREADS) wanted = MOST_THREADS;
    if (wanted > 1 && !sched_getaffinity(0, sizeof cores, &cores) && wanted > (size_t)CPU_COUNT(&cores))
        wanted = CPU_COUNT(&cores);
    while (started + 1 < wanted && !pthread_create(&threads[started], NULL, labour, &crew)) started++;
    labour(&crew);
    while (started) pthread_join(threads[--started], NULL);
}

typedef struct {
    Kernel *kernel; /* NULL after the last step. */
    uint64_t count, grain, fields, job[];
} Step;

void *perform(void *steps) {
    for (const Step *step = steps; step->kernel; step = (const Step *)(step->job + step->fields))
        spread(step->kernel, step->job, step->count, step->grain);
    return NULL;
}

/* Performs the steps on another thread, or before returning if there is none to be had. */
pthread_t begin(void *steps) {
    pthread_t thread;
    if (!pthread_create(&thread, NULL, perform, steps)) return thread;
    perform(steps);
    return 0;
}

void finish(pthread_t thread) {
    if (thread) pthread_join(thread, NULL);
}

/* Strings */

typedef struct {
    const uint8_t *pool;     /* Each string is followed by NUL. */
    const uint64_t *offsets; /* By code: where it starts. */
} Strings;

static inline uint64_t stir(uint64_t hash, uint64_t word) {
    hash = (hash ^ word) * ODD;
    return (hash ^ hash >> 32) * ODD;
}

uint64_t hash_bytes(const uint8_t *text, size_t size) {
    uint64_t hash = size * ODD, word = 0;
    if (size < 8) {
        for (size_t at = 0; at < size; at++) word = word << 8 | text[at];
        return stir(hash, word);
    }
    for (size_t at = 0; at + 8 < size; at += 8) {
        memcpy(&word, text + at, 8);
        hash = stir(hash, word);
    }
    memcpy(&word, text + size - 8, 8);
    return stir(hash, word);
}

static inline size_t size_of(Strings strings, uint32_t code) {
    return strings.offsets[code + 1] - strings.offsets[code] - 1;
}

static inline uint64_t hash_of(Strings strings, uint32_t code) {
    return hash_bytes(strings.pool + strings.offsets[code], size_of(strings, code));
}

static inline int same_text(Strings these, uint32_t one, Strings those, uint32_t other) {
    size_t size = size_of(these, one);
    return size == size_of(those, other) &&
           !memcmp(these.pool + these.offsets[one], those.pool + those.offsets[other], size);
}

/* Appending blocks. An item is one block's pool, or one of its tables. */

typedef struct {
    const uint8_t *bytes;
    uint64_t size;
    uint64_t strings;    /* How many its block has. */
    uint64_t first_code; /* Of its block, among the ledger's strings. */
    uint64_t at;         /* Where it goes: for a pool an offset, for a table an address. */
} Piece;

typedef struct {
    Piece *pieces;
    uint8_t *pool;
    uint64_t *offsets;
} Append;

void count_strings(const void *argument, size_t from, size_t to) {
    const Append *job = argument;
    for (Piece *piece = job->pieces + from; piece < job->pieces + to; piece++) {
        uint32_t count = 0;
        for (size_t at = 0; at < piece->size; at++) count += !piece->bytes[at];
        piece->strings = count;
    }
}

void copy_pools(const void *argument, size_t from, size_t to) {
    const Append *job = argument;
    for (const Piece *piece = job->pieces + from; piece < job->pieces + to; piece++) {
        const uint8_t *next = piece->bytes, *end = next + piece->size;
        uint64_t *ends = job->offsets + piece->first_code + 1;
        memcpy(job->pool + piece->at, piece->bytes, piece->size);
        while ((next = memchr(next, 0, end - next))) *ends++ = piece->at + (++next - piece->bytes);
    }
}

/* Sets a piece's `strings` to 0 if it refers to a string that its block lacks. */
void copy_codes(const void *argument, size_t from, size_t to) {
    const Append *job = argument;
    for (Piece *piece = job->pieces + from; piece < job->pieces + to; piece++) {
        uint32_t *codes = (uint32_t *)piece->at, first = piece->first_code, strings = piece->strings, wild = 0, code;
        const uint8_t *bytes = piece->bytes;
        for (size_t at = 0, count = piece->size / 4; at < count; at++) {
            memcpy(&code, bytes + 4 * at, 4);
            wild |= code >= strings;
            codes[at] = first + code;
        }
        if (wild) piece->strings = 0;
    }
}

/* Cells of one column. An item is a cell. Neighbours often share a code, which is then looked at once. */

typedef struct {
    Strings strings;
    const uint32_t *codes;
    uint64_t stride;
} Cells;

#define RECENT 64

typedef struct {
    Cells cells;
    uint64_t *hashes;
    uint64_t first; /* The hashes are new, and are only written. */
} Mix;

void mix_hashes(const void *argument, size_t from, size_t to) {
    const Mix job = *(const Mix *)argument;
    uint64_t recent[RECENT] = {0}, hashes[RECENT];
    for (size_t at = from; at < to; at++) {
        uint64_t code = job.cells.codes[at * job.cells.stride], slot = code % RECENT;
        if (recent[slot] != code + 1) recent[slot] = code + 1, hashes[slot] = hash_of(job.cells.strings, code);
        if (job.first) job.hashes[at] = hashes[slot];
        else job.hashes[at] = job.hashes[at] * ODD + hashes[slot];
    }
}

typedef struct {
    Cells cells;
    uint8_t *text; /* Out: the cells' strings, each with its NUL. Without it, they are only measured. */
    uint64_t *size;
} Spell;

/* Its items are not independent. */
void spell_cells(const void *argument, size_t from, size_t to) {
    const Spell job = *(const Spell *)argument;
    const Strings strings = job.cells.strings;
    size_t done = 0;
    for (size_t at = from; at < to; at++) {
        uint32_t code = job.cells.codes[at * job.cells.stride];
        if (job.text) memcpy(job.text + done, strings.pool + strings.offsets[code], size_of(strings, code) + 1);
        done += size_of(strings, code) + 1;
    }
    *job.size = done;
}

typedef struct {
    Cells cells;
    uint32_t *slots; /* Zeros, more than there are cells. */
    uint64_t shift;  /* From a hash to a slot. */
    uint32_t *found; /* Out: how many texts there are, and then a code of each. */
    int64_t *places; /* Out: for each cell, the place of its text. */
} Distinct;

/* Its items are not independent. */
void find_distinct(const void *argument, size_t from, size_t to) {
    const Distinct job = *(const Distinct *)argument;
    const Strings strings = job.cells.strings;
    uint64_t recent[RECENT] = {0}, places[RECENT];
    for (size_t at = from; at < to; at++) {
        uint64_t code = job.cells.codes[at * job.cells.stride];
        if (recent[code % RECENT] != code + 1) {
            uint64_t slot = hash_of(strings, code) >> job.shift;
            while (job.slots[slot] && !same_text(strings, job.found[job.slots[slot]], strings, code))
                slot = (slot + 1) & UINT64_MAX >> job.shift;
            if (!job.slots[slot]) job.found[job.slots[slot] = ++job.found[0]] = code;
            recent[code % RECENT] = code + 1, places[code % RECENT] = job.slots[slot] - 1;
        }
        job.places[at] = places[code % RECENT];
    }
}

typedef struct {
    Cells ours, theirs;   /* The first column to compare. */
    uint64_t columns;     /* A bit for each column to compare, from that one on. */
    const int32_t *other; /* An item is one of our rows, and this is its pair. -1 is no row, and equals none. */
    uint8_t *same;
} Compare;

static inline const uint32_t *row_of(Cells cells, int64_t row) {
    return cells.codes + (row < 0 ? 0 : row) * cells.stride;
}

/* `theirs` has a row at least. */
void compare_rows(const void *argument, size_t from, size_t to) {
    const Compare job = *(const Compare *)argument;
    const Strings ours = job.ours.strings, theirs = job.theirs.strings;
    uint64_t equal[64]; /* By column, the last pair of codes that had the same text. */
    memset(equal, 0xFF, sizeof equal);
    for (size_t at = from; at < to; at++) {
        if (at + 3 * AHEAD < to) {
            __builtin_prefetch(row_of(job.theirs, job.other[at + 3 * AHEAD]));
            __builtin_prefetch(theirs.offsets + *row_of(job.theirs, job.other[at + 2 * AHEAD]));
            __builtin_prefetch(theirs.pool + theirs.offsets[*row_of(job.theirs, job.other[at + AHEAD])]);
        }
        const uint32_t *one = row_of(job.ours, at), *other = row_of(job.theirs, job.other[at]);
        int same = job.other[at] >= 0;
        for (unsigned column = 0; same && job.columns >> column; column++) {
            uint64_t pair = (uint64_t)one[column] << 32 | other[column];
            if (!(job.columns >> column & 1) || pair == equal[column]) continue;
            if ((same = same_text(ours, one[column], theirs, other[column]))) equal[column] = pair;
        }
        job.same[at] = same;
    }
}

typedef struct {
    const uint8_t *values;
    uint64_t count;
    const uint32_t *places; /* An item is a place. One beyond `count` has the value 0. */
    uint8_t *found;
} LookUp;

void look_up(const void *argument, size_t from, size_t to) {
    const LookUp job = *(const LookUp *)argument;
    for (size_t at = from; at < to; at++) job.found[at] = job.places[at] < job.count ? job.values[job.places[at]] : 0;
}

/* Indexes. The rows of a bucket form a chain, newest first. A link is a row's number plus one, or 0 at the end. */

typedef struct {
    const uint64_t *keys;
    uint32_t *heads, *links;
    uint64_t shift; /* From a key to its bucket. */
} Chains;

/* An item is a bucket. They are zeros already, but reading a new page before writing it would cost two faults. */
void clear_heads(const void *argument, size_t from, size_t to) {
    memset(((const Chains *)argument)->heads + from, 0, (to - from) * sizeof(uint32_t));
}

typedef struct {
    Chains chains;
    uint64_t first, blank; /* Rows from `first` on, unless their key is `blank`. */
} Link;

/* Its items are not independent. */
void link_rows(const void *argument, size_t from, size_t to) {
    const Link job = *(const Link *)argument;
    const Chains chains = job.chains;
    for (size_t row = job.first + from, end = job.first + to; row < end; row++) {
        if (row + 2 * AHEAD < end) __builtin_prefetch(chains.heads + (chains.keys[row + 2 * AHEAD] >> chains.shift), 1);
        if (chains.keys[row] == job.blank) continue;
        uint32_t *head = chains.heads + (chains.keys[row] >> chains.shift);
        chains.links[row] = *head;
        *head = row + 1;
    }
}

typedef struct {
    Chains chains;
    const uint64_t *wanted; /* An item is a key. */
    const uint32_t *starts; /* The link to begin at for each; without them, its bucket's head. */
} Search;

static inline uint32_t start_of(const Search *search, size_t at) {
    return search->starts ? search->starts[at] : search->chains.heads[search->wanted[at] >> search->chains.shift];
}

static inline uint32_t seek(const Search *search, size_t at, uint32_t link) {
    while (link && search->chains.keys[link - 1] != search->wanted[at]) link = search->chains.links[link - 1];
    return link;
}

static inline uint32_t first_match(const Search *search, size_t at, size_t to) {
    const Chains *chains = &search->chains;
    if (at + 2 * AHEAD < to) {
        if (!search->starts) __builtin_prefetch(chains->heads + (search->wanted[at + 2 * AHEAD] >> chains->shift));
        uint32_t link = start_of(search, at + AHEAD);
        if (link) __builtin_prefetch(chains->keys + link - 1), __builtin_prefetch(chains->links + link - 1);
    }
    return seek(search, at, start_of(search, at));
}

typedef struct {
    Search search;
    int64_t *rows; /* Out: the first row with the key, or -1. */
} Find;

void find_rows(const void *argument, size_t from, size_t to) {
    const Find job = *(const Find *)argument;
    for (size_t at = from; at < to; at++) job.rows[at] = (int64_t)first_match(&job.search, at, to) - 1;
}
