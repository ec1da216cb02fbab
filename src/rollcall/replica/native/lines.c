/* Lines of CSV from columns of cells. It is part of kernel.c; store/cells.py drives it. */

typedef struct {
    Cells cells;
    uint64_t is_ready; /* Each cell is quoted already, and ends in a comma. Any other ends in NUL. */
} CsvColumn;

typedef struct {
    const CsvColumn *columns;
    uint64_t width, last_byte;
    uint8_t *text; /* Out, as far as it fits. */
    uint64_t room;
    int64_t *ends; /* Out, if wanted: where each line ends. */
    uint64_t *size; /* Out. */
} Csv;

static inline int has_byte(uint64_t word, uint8_t byte) {
    word ^= byte * 0x0101010101010101u;
    return !!((word - 0x0101010101010101u) & ~word & 0x8080808080808080u);
}

static inline int needs_quotes(const uint8_t *text, size_t size) {
    int needs = 0;
    for (size_t at = 0; size >= 8 && at < size; at += 8) {
        uint64_t word;
        memcpy(&word, text + (at + 8 > size ? size - 8 : at), 8);
        needs |= has_byte(word, ',') | has_byte(word, '"') | has_byte(word, '\r') | has_byte(word, '\n');
    }
    for (size_t at = 0; size < 8 && at < size; at++)
        needs |= (text[at] == ',') | (text[at] == '"') | (text[at] == '\r') | (text[at] == '\n');
    return needs;
}

static void put_quoted(Writer *out, const uint8_t *text, size_t size) {
    put(out, "\"", 1);
    for (size_t at = 0; at < size; at++) put(out, text[at] == '"' ? "\"\"" : (const char *)text + at, 1 + (text[at] == '"'));
    put(out, "\",", 2);
}

/* An item is a line. They are not independent. */
void spell_lines(const void *argument, size_t from, size_t to) {
    const Csv job = *(const Csv *)argument;
    uint64_t plain[RECENT] = {0}; /* By column: its last code that needed no quotes, with the column above it. */
    size_t done = 0;
    for (size_t line = from; line < to; line++) {
        for (size_t at = 0; at < job.width; at++) {
            const Cells cells = job.columns[at].cells;
            const uint64_t code = cells.codes[line * cells.stride], mark = (at + 1) << 32 | code;
            const uint8_t *text = cells.strings.pool + cells.strings.offsets[code];
            const size_t size = size_of(cells.strings, code);
            if (!job.columns[at].is_ready && plain[at % RECENT] != mark) {
                if (needs_quotes(text, size)) {
                    Writer out = {job.text, done, job.room, 0, 1};
                    put_quoted(&out, text, size), done = out.size;
                    continue;
                }
                plain[at % RECENT] = mark;
            }
            if (done + size < job.room) memcpy(job.text + done, text, size), job.text[done + size] = ',';
            done += size + 1;
        }
        if (done <= job.room) job.text[done - 1] = job.last_byte;
        if (job.ends) job.ends[line] = done;
    }
    *job.size = done;
}
