/* Reads through a block for `rollcall.common.screen`, which says what each column needs and judges whatever this sets aside.
 *
 * The input is hostile. The only verdicts are "plain" and "look again in Python", so this need never be complete.
 */
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

const char source_digest[] = SOURCE_DIGEST; /* Of this file. It shows whether the library is up to date. */

enum { FILLED = 1, OWN = 2, ADDRESS = 4 };

typedef struct {
    uint8_t needs;
    uint8_t spelling; /* If not 0, each distinct value is set aside under this number, unless it is a plain ADDRESS. */
} Column;

typedef struct {
    const uint8_t *codes;
    uint64_t rows;
    const Column *columns;
    uint64_t width;
} Table;

typedef struct {
    uint64_t longest, spelled_out; /* In characters: of any one string, and of all rows. */
    uint64_t room, used;           /* Of `aside`. */
    uint8_t aside[];               /* Spelling, value, NUL; and so on. */
} Findings;

typedef struct {
    uint32_t start, bytes, characters;
    uint8_t spelling; /* The last one under which it passed or was set aside. */
} String;

/* These read up to the first byte that does not fit, and the NUL at the end never fits. */

static bool is_digit(uint8_t c) { return (uint8_t)(c - '0') < 10; }
static bool is_hex(uint8_t c) { return is_digit(c) | ((uint8_t)(c - 'a') < 6); }

static bool is_plain_ipv4(const uint8_t *at) {
    for (int octet = 0;; octet++) {
        if (!is_digit(*at)) return false;
        unsigned value = *at++ - '0';
        while (value && value < 100 && is_digit(*at)) value = 10 * value + (*at++ - '0');
        if (value > 255) return false;
        if (octet == 3) return !*at;
        if (*at++ != '.') return false;
    }
}

/* A zero group only ever stands alone between others, and `::` stands for two or more. */
static bool is_plain_ipv6(const uint8_t *at) {
    bool gap = false, zero_allowed = false;
    for (int groups = 1; groups <= 8; groups++) {
        const uint8_t *start = at;
        if (*at == '0') {
            if (!zero_allowed || at[1] != ':') return false;
            at += 2, zero_allowed = false;
            continue;
        }
        while (at - start < 4 && is_hex(*at)) at++;
        if (at == start) return false;
        if (!*at) return gap ? groups <= 6 : groups == 8;
        if (*at++ != ':') return false;
        zero_allowed = *at != ':';
        if (*at == ':') {
            if (gap) return false;
            if (!*++at) return groups <= 6;
            gap = true;
        }
    }
    return false;
}

static void find_strings(const uint8_t *pool, size_t size, bool ascii, String *string, Findings *found) {
    for (size_t start = 0; start < size; string++) {
        size_t bytes = strlen((const char *)pool + start), characters = bytes;
        if (!ascii)
            for (size_t at = start; at < start + bytes; at++) characters -= (pool[at] & 0xC0) == 0x80;
        *string = (String){start, bytes, characters, 0};
        if (characters > found->longest) found->longest = characters;
        start += bytes + 1;
    }
}

static bool set_aside(const uint8_t *text, size_t bytes, uint8_t spelling, Findings *found) {
    if (found->room - found->used < bytes + 2) return false;
    found->aside[found->used] = spelling;
    memcpy(found->aside + found->used + 1, text, bytes + 1);
    found->used += bytes + 2;
    return true;
}

static bool screen_column(const Table *table, size_t place, const uint8_t *pool, String *strings, size_t count,
                          const char *host, Findings *found) {
    const Column column = table->columns[place];
    uint64_t spelled_out = 0, previous = UINT64_MAX;
    for (size_t row = 0; row < table->rows; row++) {
        uint32_t code;
        memcpy(&code, table->codes + 4 * (row * table->width + place), 4);
        if (code >= count) return false;
        String *string = strings + code;
        const uint8_t *text = pool + string->start;
        spelled_out += string->characters;
        if (!(column.needs | column.spelling) || code == previous) continue;
        previous = code;
        if (column.needs & FILLED && !string->bytes) return false;
        if (column.needs & OWN && *host && strcmp((const char *)text, host)) return false;
        if (!column.spelling || string->spelling == column.spelling) continue;
        string->spelling = column.spelling;
        if (column.needs & ADDRESS && (is_plain_ipv4(text) || is_plain_ipv6(text))) continue;
        if (!set_aside(text, string->bytes, column.spelling, found)) return false;
    }
    found->spelled_out += spelled_out;
    return true;
}

/* Whether the block is plain, but for what is set aside. An empty `host` lets rows be anyone's. */
bool screen(const uint8_t *pool, size_t size, bool ascii, const Table *tables, size_t table_count, const char *host,
            Findings *found) {
    if (!size || size > UINT32_MAX || pool[size - 1]) return false;
    size_t count = 0;
    for (size_t at = 0; at < size;) {
        uint8_t few = 0; /* A narrow sum is several times faster. */
        for (size_t end = size - at < 240 ? size : at + 240; at < end; at++) few += !pool[at];
        count += few;
    }
    String *strings = malloc(count * sizeof *strings);
    if (!strings) return false;
    found->longest = found->spelled_out = found->used = 0;
    find_strings(pool, size, ascii, strings, found);
    bool plain = true;
    for (const Table *table = tables; table < tables + table_count; table++)
        for (size_t place = 0; plain && place < table->width; place++)
            plain = screen_column(table, place, pool, strings, count, host, found);
    free(strings);
    return plain;
}
