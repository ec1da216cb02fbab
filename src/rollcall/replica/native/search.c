/* Many keys looked up in an index. It is part of kernel.c.
 *
 * Each search is a few reads that miss the caches, one after another. So a batch of searches goes in step, and all ask
 * for their memory before any needs it.
 */

#define BATCH 128

/* Moves each link along its chain to the first of the first `rows` that has the wanted key, or to 0. */
static void seek_all(const Chains *chains, size_t rows, const uint64_t *wanted, uint32_t *links, size_t count) {
    uint8_t going[BATCH];
    size_t left = 0;
    for (size_t at = 0; at < count; at++) going[left] = at, left += !!links[at];
    while (left) {
        const size_t were = left;
        for (size_t each = 0; each < were; each++) {
            const size_t row = links[going[each]] - 1;
            __builtin_prefetch(chains->keys + row), __builtin_prefetch(chains->links + row);
        }
        left = 0;
        for (size_t each = 0; each < were; each++) {
            const size_t at = going[each], row = links[at] - 1;
            const uint32_t before = chains->links[row], found = (row < rows) & (chains->keys[row] == wanted[at]);
            links[at] = found ? row + 1 : before;
            going[left] = at, left += !found & !!before;
        }
    }
}

typedef struct {
    Chains chains;
    const uint64_t *wanted; /* An item is a key. */
    const uint32_t *starts; /* The link to begin at for each; without them, its bucket's head. */
} Search;

typedef struct {
    size_t count, items[BATCH];
    uint64_t keys[BATCH];
    uint32_t links[BATCH];
} Batch;

/* Finds the first row of the next items, but for those whose mark is `skip`. Returns the item to go on from. */
static size_t seek_batch(const Search *search, Batch *batch, size_t at, size_t to, const uint8_t *marks, uint64_t skip) {
    const Chains *chains = &search->chains;
    size_t count = 0;
    for (; at < to && count < BATCH; at++) batch->items[count] = at, count += !marks || marks[at] != skip;
    for (size_t each = 0; each < count; each++) {
        batch->keys[each] = search->wanted[batch->items[each]];
        if (!search->starts) __builtin_prefetch(chains->heads + (batch->keys[each] >> chains->shift));
    }
    for (size_t each = 0; each < count; each++) {
        const uint32_t *head = chains->heads + (batch->keys[each] >> chains->shift);
        batch->links[each] = search->starts ? search->starts[batch->items[each]] : __atomic_load_n(head, __ATOMIC_ACQUIRE);
    }
    seek_all(chains, chains->seen, batch->keys, batch->links, batch->count = count);
    return at;
}

typedef struct {
    Search search;
    int64_t *rows; /* Out: the first row with the key, or -1. */
} Find;

void find_rows(const void *argument, size_t from, size_t to) {
    const Find job = *(const Find *)argument;
    for (Batch batch; from < to;) {
        from = seek_batch(&job.search, &batch, from, to, NULL, 0);
        for (size_t each = 0; each < batch.count; each++) job.rows[batch.items[each]] = (int64_t)batch.links[each] - 1;
    }
}

typedef struct {
    Search search;
    const uint8_t *marks; /* By row; four bits. */
    uint64_t plain;       /* A row with just this mark is not looked up, and keeps it. */
    uint8_t *tallies;     /* Out: the marks that the key's rows have, and four bits higher those that two of them have. */
} Tally;

#define CROWD 32 /* A key with this many rows gets every bit, or a crowd would cost the square of its size. */

void tally_marks(const void *argument, size_t from, size_t to) {
    const Tally job = *(const Tally *)argument;
    const Chains *chains = &job.search.chains;
    for (size_t at = from; at < to; at++) job.tallies[at] = job.marks[at] == job.plain ? job.plain : 0;
    for (Batch batch; from < to;) {
        from = seek_batch(&job.search, &batch, from, to, job.marks, job.plain);
        for (unsigned rows = 1; batch.count; rows++) {
            size_t left = 0;
            for (size_t each = 0; each < batch.count; each++)
                if (batch.links[each]) __builtin_prefetch(job.marks + batch.links[each] - 1);
            for (size_t each = 0; each < batch.count; each++) {
                if (!batch.links[each]) continue;
                const size_t row = batch.links[each] - 1, at = batch.items[each];
                const unsigned mark = job.marks[row], tally = job.tallies[at];
                job.tallies[at] = rows < CROWD ? tally | mark | (tally & mark) << 4 : UINT8_MAX;
                batch.items[left] = at, batch.keys[left] = batch.keys[each], batch.links[left] = chains->links[row];
                left += rows < CROWD;
            }
            seek_all(chains, chains->seen, batch.keys, batch.links, batch.count = left);
        }
    }
}

typedef struct {
    Search search;
    const uint8_t *marks; /* By item. */
    uint64_t skip;        /* An item with this mark finds nothing. */
    int32_t *rows;        /* Out: the first row with the key, or -1. */
    atomic_uchar *met;    /* Out, by row, over zeros: 1 if an item found it. */
} Match;

void match_rows(const void *argument, size_t from, size_t to) {
    const Match job = *(const Match *)argument;
    memset(job.rows + from, 0xFF, (to - from) * sizeof *job.rows);
    for (Batch batch; from < to;) {
        from = seek_batch(&job.search, &batch, from, to, job.marks, job.skip);
        for (size_t each = 0; each < batch.count; each++)
            if (batch.links[each]) __builtin_prefetch((const void *)(job.met + batch.links[each] - 1), 1);
        for (size_t each = 0; each < batch.count; each++) {
            if (batch.links[each]) atomic_store_explicit(job.met + batch.links[each] - 1, 1, memory_order_relaxed);
            job.rows[batch.items[each]] = (int32_t)batch.links[each] - 1;
        }
    }
}

typedef struct {
    Search search;
    uint64_t room;
    int64_t *found; /* Out: `room` items, then as many rows, then the count of those pairs, which may exceed the room. */
} Gather;

/* Every row of each key. Its items are not independent. */
void gather_rows(const void *argument, size_t from, size_t to) {
    const Gather job = *(const Gather *)argument;
    const Chains *chains = &job.search.chains;
    size_t count = 0;
    for (Batch batch; from < to;) {
        from = seek_batch(&job.search, &batch, from, to, NULL, 0);
        while (batch.count) {
            size_t left = 0;
            for (size_t each = 0; each < batch.count; each++) {
                if (!batch.links[each]) continue;
                const size_t row = batch.links[each] - 1, at = batch.items[each];
                if (count < job.room) job.found[count] = at, job.found[job.room + count] = row;
                batch.items[left] = at, batch.keys[left] = batch.keys[each], batch.links[left] = chains->links[row];
                count++, left++;
            }
            seek_all(chains, chains->seen, batch.keys, batch.links, batch.count = left);
        }
    }
    job.found[2 * job.room] = count;
}
