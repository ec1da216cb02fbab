/* The ledger's loops over millions of rows. They copy, hash and look up; every rule stays in Python.
 *
 * A kernel does items [from, to) of a job, whose fields are all eight bytes wide. It touches no
 * Python object. Items are independent unless noted, so `spread` may give them to any thread with the same result.
 */
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25 /* Kernels before 6.1 refuse it, which costs only time. */
#endif

#define MOST_THREADS 8
#define AHEAD 16 /* Rows between asking for memory and needing it. */
#define ODD 0x9E3779B97F4A7C15u

const char source_digest[] = SOURCE_DIGEST; /* Of this folder's C. It shows whether the library is up to date. */

typedef void Kernel(const void *job, size_t from, size_t to);

#include "crew.c"

typedef struct {
    Kernel *kernel; /* NULL after the last step. */
    uint64_t count, grain, fields, job[];
} Step;

/* A step at which the errand ends, if the flag that it names is up. */
void stop_if(const void *argument, size_t from, size_t to) { (void)argument, (void)from, (void)to; }

void *perform(void *steps) {
    for (const Step *step = steps; step->kernel; step = (const Step *)(step->job + step->fields)) {
        if (step->kernel == stop_if && *(atomic_uchar *)step->job[0]) break;
        spread(step->kernel, step->job, step->count, step->grain);
    }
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
    uint64_t seen;  /* Searches pass over later rows, which another thread may be linking. */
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
        __atomic_store_n(head, row + 1, __ATOMIC_RELEASE);
    }
}

typedef struct {
    const uint8_t *values;      /* By byte, then by four bits. */
    const uint8_t *bytes, *low; /* An item is a cell of each. */
    uint8_t *found;
} LookUpPairs;

void look_up_pairs(const void *argument, size_t from, size_t to) {
    const LookUpPairs job = *(const LookUpPairs *)argument;
    for (size_t at = from; at < to; at++) job.found[at] = job.values[job.bytes[at] << 4 | (job.low[at] & 15)];
}

#include "search.c"
#include "intake.c"
#include "meet.c"
#include "reveal.c"
#include "summary.c"
#include "find.c"
#include "lines.c"
#include "arenas.c"
