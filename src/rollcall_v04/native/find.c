/* One resource's rows in one call, as MessagePack. It is part of kernel.c. */

#define MOST_FIELDS 8

/* Writes [number, row, source, role] for each row that begins with the key and is not forgotten, newest first.
 * Returns the size, which may exceed the room. The key's `fields` are parted by NUL.
 * `which` is the table's number times two, plus one to look in its parent's column instead. */
size_t find_key(const Layout *layout, size_t seen, size_t which, const char *key, size_t size, size_t fields,
                uint8_t *bytes, size_t room) {
    const Table *table = layout->tables + which / 2;
    const Chains *chains = which % 2 ? &table->children : &table->own;
    const size_t first = which % 2 ? table->parent_column : 0, hashed = which % 2 ? 1 : table->key_width;
    const char *texts[MOST_FIELDS], *next = key;
    uint64_t hash = 0;
    if (fields < hashed || first + fields > table->width) return 0;
    for (size_t at = 0; at < fields && next <= key + size; at++) {
        size_t length = strlen(texts[at] = next);
        if (at < hashed) hash = hash * ODD + hash_bytes((const uint8_t *)next, length);
        next += length + 1;
    }
    if (next != key + size + 1) return 0; /* A field holds NUL, as no row's does. */
    Writer out = {bytes, 0, room, 0, 1};
    uint32_t count = 0, link = newest_with(chains, hash, seen);
    put_head(&out, ARRAY, 0);
    for (; link; link = next_with(chains, hash, chains->links[link - 1])) {
        size_t row = link - 1, same = 0;
        const uint32_t *codes = cells_of(table, row) + first;
        while (same < fields && !strcmp(texts[same], text_of(layout->strings, codes[same]))) same++;
        if (same < fields || (table->status && table->status[row] == FORGOTTEN)) continue;
        put_head(&out, ARRAY, 4), put_head(&out, UINT64, row), put_row(&out, layout->strings, table, row);
        put_head(&out, UINT64, table->source ? table->source[row] : 0);
        put_head(&out, UINT64, layout->role && which / 2 == IPS ? layout->role[row] : CLAIM);
        count++;
    }
    put_head(&(Writer){bytes, 0, room, 0, 1}, ARRAY, count);
    return count ? out.size : 0;
}
