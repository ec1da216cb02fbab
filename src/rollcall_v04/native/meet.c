/* Finding new rows' company, on threads. It is part of kernel.c. */

static inline uint32_t next_with(const Chains *chains, uint64_t key, uint32_t link) {
    while (link && chains->keys[link - 1] != key) link = chains->links[link - 1];
    return link;
}

/* Among the first `rows`. */
static inline uint32_t newest_with(const Chains *chains, uint64_t key, size_t rows) {
    uint32_t link = __atomic_load_n(chains->heads + (key >> chains->shift), __ATOMIC_ACQUIRE);
    while (link > rows) link = chains->links[link - 1];
    return next_with(chains, key, link);
}

/* For each link that `seek_all` found, the next with its key. */
static void seek_on(const Chains *chains, const uint64_t *wanted, const uint32_t *links, uint32_t *next, size_t count) {
    for (size_t at = 0; at < count; at++) next[at] = links[at] ? chains->links[links[at] - 1] : 0;
    seek_all(chains, SIZE_MAX, wanted, next, count);
}

enum { NO_PORT, UNKNOWN_PORT, SEVERAL_PORTS };

/* For each port, the network of its one row among the first `rows`, as a hash. Or one of the above. */
static void networks_of(const Layout *layout, size_t rows, const uint64_t *ports, uint64_t *networks, size_t count) {
    const Table *table = layout->tables + PORTS;
    const Chains *own = &table->own;
    const Strings strings = layout->strings;
    uint32_t links[BATCH], twins[BATCH], codes[BATCH];
    for (size_t at = 0; at < count; at++) __builtin_prefetch(own->heads + (ports[at] >> own->shift));
    for (size_t at = 0; at < count; at++) {
        links[at] = __atomic_load_n(own->heads + (ports[at] >> own->shift), __ATOMIC_ACQUIRE);
        if (ports[at] == layout->blank) links[at] = 0;
    }
    seek_all(own, rows, ports, links, count);
    for (size_t at = 0; at < count; at++)
        if (links[at]) __builtin_prefetch(cells_of(table, links[at] - 1) + NETWORK_COLUMN);
    seek_on(own, ports, links, twins, count);
    for (size_t at = 0; at < count; at++)
        __builtin_prefetch(strings.offsets + (codes[at] = links[at] ? cells_of(table, links[at] - 1)[NETWORK_COLUMN] : 0));
    for (size_t at = 0; at < count; at++) __builtin_prefetch(text_of(strings, codes[at]));
    for (size_t at = 0; at < count; at++) {
        if (!links[at]) networks[at] = ports[at] == layout->blank ? NO_PORT : UNKNOWN_PORT;
        else networks[at] = twins[at] ? SEVERAL_PORTS : hash_of(strings, codes[at]) | 4;
    }
}

/* Equal for addresses of one IP version whose ports are on one network. Neighbours often share a port. */
static void places_of(const Layout *layout, size_t port_rows, size_t first, uint64_t *places, size_t count) {
    const Table *table = layout->tables + IPS;
    const uint64_t *parents = table->children.keys + first;
    uint64_t ports[BATCH], networks[BATCH];
    uint8_t port_of[BATCH];
    size_t distinct = 0;
    for (size_t at = 0; at < count; at++) {
        distinct += !at || parents[at] != parents[at - 1];
        ports[port_of[at] = distinct - 1] = parents[at];
    }
    networks_of(layout, port_rows, ports, networks, distinct);
    for (size_t at = 0; at < count; at++) {
        if ((places[at] = networks[port_of[at]]) <= SEVERAL_PORTS) continue;
        const char *ip = text_of(layout->strings, cells_of(table, first + at)[IP_COLUMN]);
        while (*ip && *ip != ':' && *ip != '.') ip++;
        places[at] ^= *ip == ':';
    }
}

static void meet_batch(const Lot *lot, int t, size_t port_rows, size_t first, size_t count) {
    const Chains *own = &lot->layout->tables[t].own;
    const uint64_t *keys = own->keys + first, *parents = lot->layout->tables[t].children.keys;
    Hint *hints = lot->hints_of[t] + first;
    uint32_t others[BATCH], thirds[BATCH];
    uint64_t places[BATCH];
    memcpy(others, own->links + first, count * sizeof *others);
    seek_all(own, SIZE_MAX, keys, others, count);
    if (t != IPS) {
        for (size_t at = 0; at < count; at++) hints[at] = (Hint){.other = others[at]};
        return;
    }
    for (size_t at = 0; at < count; at++)
        if (others[at]) __builtin_prefetch(parents + others[at] - 1);
    seek_on(own, keys, others, thirds, count);
    places_of(lot->layout, port_rows, first, places, count);
    for (size_t at = 0; at < count; at++) {
        const int same_parent = others[at] && parents[first + at] == parents[others[at] - 1];
        hints[at] = (Hint){places[at], others[at], .crowded = !!thirds[at], .same_parent = same_parent};
    }
}

/* An item is a block. */
void meet_rows(const void *argument, size_t from, size_t to) {
    const Lot *lot = *(Lot *const *)argument;
    for (const Block *block = lot->blocks + from; block < lot->blocks + to; block++)
        for (int t = VMS; t <= ATTACHMENTS; t++)
            for (size_t row = block->firsts[t], end = row + block->counts[t]; row < end; row += BATCH)
                meet_batch(lot, t, lot->parcels[block->parcel].ends[PORTS], row, end - row < BATCH ? end - row : BATCH);
}

typedef struct {
    const Layout *layout;
    uint64_t ports;
    uint8_t *telling; /* Out, over zeros. */
} Places;

/* An item is an address. Marks enough of them to show every place of every subnet, and those with no plain port. */
void find_places(const void *argument, size_t from, size_t to) {
    const Places *job = argument;
    const Layout *layout = job->layout;
    const Table *table = layout->tables + IPS;
    uint64_t seen[4096] = {0}, places[BATCH], code = UINT64_MAX, subnet = 0;
    for (size_t row = from; row < to; row++) {
        const size_t at = (row - from) % BATCH;
        if (!at) places_of(layout, job->ports, row, places, to - row < BATCH ? to - row : BATCH);
        if (layout->role && (layout->role[row] > 1 || table->status[row] > 1)) continue; /* No claim. */
        if (*cells_of(table, row) != code) subnet = hash_of(layout->strings, code = *cells_of(table, row));
        uint64_t both = stir(subnet, places[at]), *slot = seen + (both >> 52);
        if (places[at] == SEVERAL_PORTS || (places[at] == UNKNOWN_PORT && layout->role) || *slot != both)
            job->telling[row] = 1, *slot = both;
    }
}
