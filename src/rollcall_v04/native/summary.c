/* A parcel's summary: a MessagePack array with an item for each of the caller's picks. It is part of kernel.c. */

enum {
    ROWS_WITH, /* The rows that have the text somewhere in the column. */
    DISTINCT,  /* The column's texts. */
    SUM,       /* Of the column's whole numbers. */
    COUNT,     /* Of rows. */
    TALLY,     /* A `SubnetTally` for each text, of the rows that lack this attribute. It must be the last pick. */
};

typedef struct {
    uint8_t *bytes;
    size_t size, room;
    int failed, fixed; /* One that is fixed only counts what does not fit. */
} Writer;

static void put(Writer *out, const void *bytes, size_t size) {
    if (out->size + size > out->room) {
        if (out->fixed) out->size += size;
        if (out->fixed) return;
        uint8_t *larger = realloc(out->bytes, 2 * (out->size + size) + 512);
        if (!larger) out->failed = 1;
        if (!larger) return;
        out->bytes = larger, out->room = 2 * (out->size + size) + 512;
    }
    memcpy(out->bytes + out->size, bytes, size), out->size += size;
}

enum { BINARY = 0xC6, UINT64 = 0xCF, TEXT = 0xDB, ARRAY = 0xDD };

static void put_head(Writer *out, uint8_t type, uint64_t number) {
    uint8_t head[9] = {type}, bytes = type == UINT64 ? 8 : 4;
    for (int at = bytes; at; at--) head[at] = number, number >>= 8;
    put(out, head, 1 + bytes);
}

static void put_text(Writer *out, Strings strings, uint32_t code) {
    put_head(out, TEXT, size_of(strings, code));
    put(out, text_of(strings, code), size_of(strings, code));
}

static void put_row(Writer *out, Strings strings, const Table *table, size_t row) {
    put_head(out, ARRAY, table->width);
    for (size_t at = 0; at < table->width; at++) put_text(out, strings, cells_of(table, row)[at]);
}

/* `pair` is a name, U+001F and a value. Of two attributes with that name, the last counts. */
static int has_attribute(const char *packed, const char *pair) {
    size_t name = strcspn(pair, "\x1f"), whole = strlen(pair);
    int has = 0;
    for (size_t size; *packed; packed += size + !!packed[size]) {
        size = strcspn(packed, "\x1e");
        if (strcspn(packed, "\x1e\x1f") == name && !memcmp(packed, pair, name))
            has = size == whole && !memcmp(packed, pair, whole);
    }
    return has;
}

/* Equal texts get the same small number in every parcel, so that Python need not be given the text again. */
static int label(Labels *labels, Strings strings, const uint32_t *codes, uint32_t *found, size_t count) {
    if (2 * (labels->count + count) > labels->room) {
        size_t room = 4ull << (64 - __builtin_clzll(labels->count + count));
        Label *slots = calloc(room, sizeof *slots);
        if (!slots) return 0;
        for (const Label *old = labels->slots; old && old < labels->slots + labels->room; old++) {
            size_t slot = old->hash >> 32 & (room - 1);
            while (old->link && slots[slot].link) slot = (slot + 1) & (room - 1);
            if (old->link) slots[slot] = *old;
        }
        free(labels->slots), labels->slots = slots, labels->room = room;
    }
    for (size_t at = 0; at < count; at++) {
        uint64_t hash = hash_of(strings, codes[at]), slot = hash >> 32;
        Label *each;
        while ((each = labels->slots + (slot++ & (labels->room - 1)))->link)
            if (each->hash == hash && same_text(strings, each->code, strings, codes[at])) break;
        if (!each->link) *each = (Label){hash, codes[at], ++labels->count};
        found[at] = each->link - 1;
    }
    return 1;
}

void free_labels(Labels *labels) { free(labels->slots); }

static void put_tallies(Writer *out, const Lot *lot, const uint32_t *codes, const uint32_t *tallies, uint32_t *labels,
                        size_t count) {
    while (atomic_exchange(&lot->labels->busy, 1)) sched_yield();
    out->failed |= !label(lot->labels, lot->layout->strings, codes, labels, count);
    lot->labels->busy = 0;
    put_head(out, BINARY, sizeof(SubnetTally) * count);
    for (size_t at = 0; at < count; at++)
        put(out, &(SubnetTally){labels[at], codes[at], tallies[at]}, sizeof(SubnetTally));
}

static void put_distinct(Writer *out, const Lot *lot, Parcel *parcel, const Pick *pick, size_t first, size_t count) {
    const Strings strings = lot->layout->strings;
    const Table *table = lot->layout->tables + pick->table;
    const int bits = 64 - __builtin_clzll(2 * count + 1);
    uint32_t *slots = calloc(1ull << bits, 4), *found = calloc(2 * count + 1, 4), *tallies = found + count + 1;
    int64_t *places = malloc(8 * count + 1);
    if (slots && found && places) {
        const Cells cells = {strings, cells_of(table, first) + pick->column, table->width};
        find_distinct(&(Distinct){cells, slots, 64 - bits, found, places}, 0, count);
        uint64_t code = UINT64_MAX, marked = 0;
        for (size_t at = 0; pick->kind == TALLY && at < count; at++) {
            uint32_t attributes = cells_of(table, first + at)[table->width - 1];
            if (attributes != code) marked = has_attribute(text_of(strings, code = attributes), pick->text);
            tallies[places[at]] += !marked;
            Hint *hint = lot->hints_of[pick->table] + first + at;
            hint->marked = marked, hint->subnet = places[at];
        }
        if (pick->kind == TALLY) put_tallies(out, lot, found + 1, tallies, slots, parcel->tally_count = found[0]);
        else put_head(out, ARRAY, found[0]);
        for (size_t at = 0; pick->kind != TALLY && at < found[0]; at++) put_text(out, strings, found[at + 1]);
    } else {
        out->failed = 1;
    }
    free(slots), free(found), free(places);
}

static void put_pick(Writer *out, const Lot *lot, Parcel *parcel, const Pick *pick) {
    const Strings strings = lot->layout->strings;
    const Table *table = lot->layout->tables + pick->table;
    const size_t first = parcel->firsts[pick->table], end = parcel->ends[pick->table];
    uint64_t total = 0;
    if (pick->kind == DISTINCT || pick->kind == TALLY) {
        put_distinct(out, lot, parcel, pick, first, end - first);
    } else if (pick->kind == ROWS_WITH) {
        for (int writing = 0; writing < 2 && (!writing || total); writing++) {
            for (size_t row = first; row < end; row++) {
                if (!strstr(text_of(strings, cells_of(table, row)[pick->column]), pick->text)) continue;
                if (writing) put_row(out, strings, table, row);
                else total++;
            }
            if (!writing) put_head(out, ARRAY, total);
        }
    } else {
        for (size_t row = first; pick->kind == SUM && row < end; row++)
            total += strtoull(text_of(strings, cells_of(table, row)[pick->column]), NULL, 10);
        put_head(out, UINT64, pick->kind == SUM ? total : end - first);
    }
}

/* An item is a parcel. */
void summarise(const void *argument, size_t from, size_t to) {
    Lot *lot = *(Lot *const *)argument;
    for (Parcel *parcel = lot->parcels + from; parcel < lot->parcels + to; parcel++) {
        Writer out = {0};
        put_head(&out, ARRAY, lot->pick_count);
        for (size_t at = 0; at < lot->pick_count; at++) put_pick(&out, lot, parcel, lot->picks + at);
        parcel->summary = out.bytes, parcel->summary_size = out.size;
        if (out.failed) lot->failed = 1;
    }
}

/* One item. Side by side they are read sooner, and freed at once. */
void join_summaries(const void *argument, size_t from, size_t to) {
    (void)from, (void)to;
    Lot *lot = *(Lot *const *)argument;
    size_t size = 0;
    for (size_t at = 0; at < lot->parcel_count; at++) size += lot->parcels[at].summary_size;
    uint8_t *next = lot->failed ? NULL : malloc(size);
    if (!next) lot->failed = 1;
    for (Parcel *parcel = lot->parcels; parcel < lot->parcels + lot->parcel_count; parcel++) {
        uint8_t *own = parcel->summary;
        if ((parcel->summary = next)) next = mempcpy(next, own, parcel->summary_size);
        free(own);
    }
}

void free_summaries(const Lot *lot) { free(lot->parcels->summary); }
