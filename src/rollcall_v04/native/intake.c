/* Taking in blocks, on threads: decompress, copy, hash, link. It is part of kernel.c; ledger/intake.py drives it.
 *
 * A lot is the blocks that are taken in together, and a parcel those of one report or one part of the backup. Rows go
 * beyond the end that readers see, so readers carry on meanwhile. `reveal`, in reveal.c, then moves that end.
 * Several lots may be under way. Each lays out and links its rows after the one before it has.
 */

#define TABLES 9
#define STRINGS TABLES /* Counts are kept for each table's rows, then for strings and for the pool's bytes. */
#define BYTES (TABLES + 1)
#define COUNTS (TABLES + 2)

typedef struct {
    const char *name;
    uint64_t width, key_width, parent_column; /* A parent's column is never 0. */
    uint32_t *codes;
    Chains own, children;
    uint32_t *source, *report; /* The backup has none of the rest. */
    uint8_t *status;
} Table;

typedef struct {
    Strings strings;
    uint64_t blank; /* The hash of the empty string. */
    Table tables[TABLES];
    uint32_t *subnet, *kin; /* By address. */
    uint8_t *role;
} Layout;

enum { VMS = 2, PORTS, IPS, VOLUMES, ATTACHMENTS };
enum { IP_COLUMN = 1, NETWORK_COLUMN = 3 };

typedef struct {
    const uint8_t *frame;
    uint64_t size, plain_size, parcel;
    uint8_t *plain;
    const uint8_t *pieces[COUNTS];
    uint64_t counts[COUNTS], firsts[COUNTS];
} Block;

typedef struct {
    uint64_t firsts[COUNTS], ends[COUNTS];
    uint8_t *summary; /* MessagePack. The first parcel's is from malloc, and the others follow it. */
    uint64_t summary_size, tally_count; /* The summary ends with so many of these: */
} Parcel;

typedef struct __attribute__((packed)) {
    uint32_t label, code, unmarked;
} SubnetTally;

/* What the threads found out about a row, so that revealing it need not search. */
typedef struct {
    uint64_t place; /* As `places_of` gives it. */
    uint32_t other; /* A link to the row before it with the same key. */
    uint32_t subnet : 29, crowded : 1, same_parent : 1, marked : 1; /* The subnet's place in the parcel's summary. */
} Hint;

typedef struct {
    uint64_t kind, table, column;
    const char *text;
} Pick;

typedef struct {
    void *(*create)(void);
    size_t (*decompress)(void *context, void *plain, size_t room, const void *frame, size_t size);
    size_t (*destroy)(void *context);
} Zstd;

typedef struct {
    uint64_t hash;
    uint32_t code, link; /* Its number plus one. */
} Label;

typedef struct {
    Label *slots; /* From malloc. */
    uint64_t room, count;
    atomic_uint_least64_t busy;
} Labels;

typedef struct {
    const Layout *layout;
    const Zstd *zstd;
    uint64_t *filled; /* COUNTS: all that is in the columns, seen or not. */
    uint64_t *linked; /* For each table, how many rows its two indexes have, or will have once the lots are done. */
    Block *blocks;
    uint64_t block_count;
    Parcel *parcels;
    uint64_t parcel_count;
    uint8_t *scratch;
    Hint *hints; /* None for the backup. */
    const Pick *picks;
    uint64_t pick_count;
    Labels *labels;
    atomic_uint_least64_t failed;
    Hint *hints_of[TABLES]; /* By row's number. */
    uint64_t ends[COUNTS], unlinked[2 * TABLES]; /* `filled` after this lot, and `linked` before it. */
} Lot;

static inline uint32_t *cells_of(const Table *table, size_t row) { return table->codes + row * table->width; }

static inline const char *text_of(Strings strings, uint32_t code) {
    return (const char *)strings.pool + strings.offsets[code];
}

/* Reads a MessagePack length, given the type's bytes for the short form and for lengths of 1, 2 and 4 bytes. */
static int64_t read_length(const uint8_t **at, const uint8_t *end, int short_first, int short_count, int of1, int of2) {
    if (*at >= end) return -1;
    int type = *(*at)++, bytes = type == of1 ? 1 : type == of2 ? 2 : type == of2 + 1 ? 4 : 0;
    if (type >= short_first && type < short_first + short_count) return type - short_first;
    if (!bytes || end - *at < bytes) return -1;
    int64_t length = 0;
    while (bytes--) length = length << 8 | *(*at)++;
    return length;
}

static int64_t read_bytes(const uint8_t **at, const uint8_t *end, int is_text, const uint8_t **start) {
    int64_t size = is_text ? read_length(at, end, 0xA0, 32, 0xD9, 0xDA) : read_length(at, end, 0, 0, 0xC4, 0xC5);
    if (size < 0 || size > end - *at) return -1;
    *start = *at, *at += size;
    return size;
}

static int parse(const Layout *layout, Block *block) {
    const uint8_t *at = block->plain, *end = at + block->plain_size, *name = NULL, *codes = NULL;
    if (read_length(&at, end, 0x90, 16, -1, 0xDC) < 2) return 0;
    int64_t size = read_bytes(&at, end, 0, block->pieces + BYTES), tables = read_length(&at, end, 0x80, 16, -1, 0xDE);
    if (size < 0 || tables < 0 || (size && block->pieces[BYTES][size - 1])) return 0;
    uint32_t strings = 0;
    for (const uint8_t *byte = block->pieces[BYTES], *last = byte + size; byte < last; byte++) strings += !*byte;
    block->counts[BYTES] = size, block->counts[STRINGS] = strings;
    while (tables--) {
        int64_t letters = read_bytes(&at, end, 1, &name), bytes = read_bytes(&at, end, 0, &codes), t = 0;
        if (letters < 0 || bytes < 0) return 0;
        for (; t < TABLES; t++)
            if (strlen(layout->tables[t].name) == (size_t)letters && !memcmp(layout->tables[t].name, name, letters))
                break;
        if (t == TABLES) return 0;
        block->pieces[t] = codes, block->counts[t] = bytes;
    }
    for (int t = 0; t < TABLES; t++) {
        if (block->counts[t] % (4 * layout->tables[t].width)) return 0;
        uint32_t code, wild = 0;
        for (size_t cell = 0, count = block->counts[t] / 4; cell < count; cell++)
            memcpy(&code, block->pieces[t] + 4 * cell, 4), wild |= code >= strings;
        if (wild) return 0;
        block->counts[t] /= 4 * layout->tables[t].width;
    }
    return 1;
}

/* Decompressors that are not in use. Making one costs more than a small block does. */
static _Atomic(void *) spare_contexts[2 * MOST_THREADS];

static int decompress(const Zstd *zstd, void *plain, size_t plain_size, const void *frame, size_t size) {
    void *context = NULL;
    for (int at = 0; !context && at < 2 * MOST_THREADS; at++) context = atomic_exchange(spare_contexts + at, NULL);
    if (!context && !(context = zstd->create())) return 0;
    int whole = zstd->decompress(context, plain, plain_size, frame, size) == plain_size;
    for (int at = 0; context && at < 2 * MOST_THREADS; at++) context = atomic_exchange(spare_contexts + at, context);
    if (context) zstd->destroy(context);
    return whole;
}

/* An item is a block, as in the next steps. */
void open_blocks(const void *argument, size_t from, size_t to) {
    Lot *lot = *(Lot *const *)argument;
    for (Block *block = lot->blocks + from; block < lot->blocks + to; block++)
        if (!decompress(lot->zstd, block->plain, block->plain_size, block->frame, block->size) ||
            !parse(lot->layout, block)) {
            lot->failed = 1;
            memset(block->counts, 0, sizeof block->counts);
        }
}

/* One item: it gives each block its rows, in order. */
void lay_out(const void *argument, size_t from, size_t to) {
    (void)from, (void)to;
    Lot *lot = *(Lot *const *)argument;
    Block *block = lot->blocks;
    for (size_t number = 0; number < lot->parcel_count; number++) {
        memcpy(lot->parcels[number].firsts, lot->filled, sizeof block->firsts);
        for (; block < lot->blocks + lot->block_count && block->parcel == number; block++)
            for (int c = 0; c < COUNTS; c++) block->firsts[c] = lot->filled[c], lot->filled[c] += block->counts[c];
        memcpy(lot->parcels[number].ends, lot->filled, sizeof block->firsts);
    }
    memcpy(lot->ends, lot->filled, sizeof lot->ends);
    for (int at = 0; at < 2 * TABLES; at++) lot->unlinked[at] = lot->linked[at], lot->linked[at] = lot->ends[at / 2];
    Hint *hints = lot->hints;
    for (int t = VMS; hints && t <= ATTACHMENTS; t++)
        lot->hints_of[t] = hints - lot->parcels->firsts[t], hints += lot->filled[t] - lot->parcels->firsts[t];
}

static void hash_rows(const Layout *layout, const Table *table, size_t first, size_t count) {
    Mix mix = {{layout->strings, cells_of(table, first), table->width}, (uint64_t *)table->own.keys + first, 1};
    for (size_t column = 0; column < table->key_width; column++, mix.cells.codes++, mix.first = 0)
        mix_hashes(&mix, 0, count);
    if (!table->parent_column) return;
    mix.cells.codes = cells_of(table, first) + table->parent_column;
    mix.hashes = (uint64_t *)table->children.keys + first, mix.first = 1;
    mix_hashes(&mix, 0, count);
}

#define PAGE 4096
#define STRETCH (2 << 20) /* A huge page. */
#define PAGE_MAKERS 16
#define SHARE (128 << 10) /* Where a hypervisor must find each page, that takes half a millisecond. */

/* Has the pages that begin in these cells made. Of each `PAGE_MAKERS` shares, `maker` takes one, or -1 all.
 * It changes no byte, so another thread may be filling them. */
static void populate(const void *column, size_t first, size_t end, size_t cell_bytes, int maker) {
    const uintptr_t last = (uintptr_t)column + end * cell_bytes;
    for (uintptr_t at = ((uintptr_t)column + first * cell_bytes + PAGE - 1) & -PAGE, to; column && at < last; at = to) {
        to = (at / SHARE + 1) * SHARE < last ? (at / SHARE + 1) * SHARE : last;
        if (maker >= 0 && (at / SHARE + (stir(0, (uintptr_t)column) >> 32)) % PAGE_MAKERS != (size_t)maker) continue;
        /* MADV_POPULATE_WRITE would hold the address space's lock, and the rules' thread waits for that in malloc. */
        for (uintptr_t page = at; page < to; page += PAGE) {
            unsigned char zero = 0; /* A compiler may turn adding 0 into a read, which would make no page. */
            atomic_compare_exchange_strong((volatile atomic_uchar *)page, &zero, 0);
        }
    }
}

/* An item is a stretch's address. This changes no byte, so it does no harm if the column has moved meanwhile. */
void gather_pages(const void *argument, size_t from, size_t to) {
    for (size_t at = from; at < to; at++) madvise((*(void *const *const *)argument)[at], STRETCH, MADV_COLLAPSE);
}

/* One item: an address and a size. */
void drop_pages(const void *argument, size_t from, size_t to) {
    (void)from, (void)to;
    madvise(*(void *const *)argument, ((const size_t *)argument)[1], MADV_DONTNEED);
}

/* An item is a maker. Memory is the largest cost of a lot, and none of it should fall on the thread that reveals. */
void make_pages(const void *argument, size_t from, size_t to) {
    const Lot *lot = *(Lot *const *)argument;
    const Layout *layout = lot->layout;
    const uint64_t *firsts = lot->parcels->firsts, *ends = lot->ends;
    for (size_t maker = from; maker < to; maker++) {
        populate(layout->strings.pool, firsts[BYTES], ends[BYTES], 1, maker);
        populate(layout->strings.offsets, firsts[STRINGS] + 1, ends[STRINGS] + 1, 8, maker);
        for (int t = 0; t < TABLES; t++) {
            const Table *table = layout->tables + t;
            const Chains *indexes[] = {&table->own, &table->children};
            for (int second = 0; second < 2 && indexes[second]->keys; second++) {
                const Chains *chains = indexes[second];
                const size_t linked = lot->unlinked[2 * t + second];
                populate(chains->keys, firsts[t], ends[t], 8, maker);
                populate(chains->links, linked, ends[t], 4, maker);
                if (!linked && ends[t]) populate(chains->heads, 0, 1ull << (64 - chains->shift), 4, maker);
            }
            const void *columns[] = {table->codes, table->source, table->report, table->status,
                                     layout->subnet, layout->kin, layout->role};
            const size_t sizes[] = {4 * table->width, 4, 4, 1, 4, 4, 1};
            for (int at = 0; at < (t == IPS ? 7 : 4) && firsts[t] < ends[t]; at++)
                populate(columns[at], firsts[t], ends[t], sizes[at], maker);
        }
    }
}

void fill_blocks(const void *argument, size_t from, size_t to) {
    const Lot *lot = *(Lot *const *)argument;
    const Layout *layout = lot->layout;
    for (const Block *block = lot->blocks + from; block < lot->blocks + to; block++) {
        if (!block->counts[BYTES]) continue;
        const uint8_t *pool = block->pieces[BYTES], *next = pool, *end = pool + block->counts[BYTES];
        uint64_t *offsets = (uint64_t *)layout->strings.offsets + block->firsts[STRINGS];
        memcpy((uint8_t *)layout->strings.pool + block->firsts[BYTES], pool, block->counts[BYTES]);
        *offsets++ = block->firsts[BYTES]; /* The block before writes the same here. */
        while ((next = memchr(next, 0, end - next))) *offsets++ = block->firsts[BYTES] + (++next - pool);
        for (int t = 0; t < TABLES; t++) {
            const Table *table = layout->tables + t;
            const size_t first = block->firsts[t], count = block->counts[t];
            if (!count) continue;
            uint32_t *codes = cells_of(table, first), first_code = block->firsts[STRINGS], code;
            const uint8_t *bytes = block->pieces[t];
            for (size_t cell = 0, cells = count * table->width; cell < cells; cell++)
                memcpy(&code, bytes + 4 * cell, 4), codes[cell] = first_code + code;
            hash_rows(layout, table, first, count);
        }
    }
}

typedef struct {
    const Layout *layout;
    const uint64_t *firsts, *ends; /* For each index, and for each table. */
} Linking;

/* An item is one of a table's two indexes. The largest go first. */
void link_tables(const void *argument, size_t from, size_t to) {
    const Linking *job = argument;
    static const int order[TABLES] = {IPS, PORTS, VMS, VOLUMES, ATTACHMENTS, 7, 8, 0, 1};
    for (size_t item = from; item < to; item++) {
        const int t = order[item / 2], second = item % 2;
        const Table *table = job->layout->tables + t;
        if (second && !table->parent_column) continue;
        const Chains *chains = second ? &table->children : &table->own;
        const Link link = {*chains, job->firsts[2 * t + second], second ? job->layout->blank : 1};
        link_rows(&link, 0, job->ends[t] - link.first);
    }
}

void link_lot(const void *argument, size_t from, size_t to) {
    const Lot *lot = *(Lot *const *)argument;
    link_tables(&(Linking){lot->layout, lot->unlinked, lot->ends}, from, to);
}

/* Whole tables, as after loading a snapshot. */

typedef struct {
    const Layout *layout;
    uint64_t table;
} Rehash;

/* An item is a page of a column. One thread that fills it alone would take every fault. */
void touch_pages(const void *argument, size_t from, size_t to) { populate(*(void *const *)argument, from, to, PAGE, -1); }

/* An item is a row. */
void hash_table(const void *argument, size_t from, size_t to) {
    const Rehash *job = argument;
    hash_rows(job->layout, job->layout->tables + job->table, from, to - from);
}

typedef struct {
    const Zstd *zstd;
    const uint64_t (*frames)[4]; /* An item is a frame: its address and size, and those of what it holds. */
    atomic_uchar *failed;
    uint64_t mapped; /* The frames lie in a file, whose pages are let go once they are read. */
} Frames;

void open_frames(const void *argument, size_t from, size_t to) {
    const Frames *job = argument;
    for (const uint64_t(*frame)[4] = job->frames + from; frame < job->frames + to; frame++) {
        populate((void *)(*frame)[2], 0, (*frame)[3], 1, -1);
        if (!decompress(job->zstd, (void *)(*frame)[2], (*frame)[3], (void *)(*frame)[0], (*frame)[1]))
            *job->failed = 1;
        if (job->mapped) madvise((void *)((*frame)[0] & -PAGE), (*frame)[1], MADV_DONTNEED);
    }
}
