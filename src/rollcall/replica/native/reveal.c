/* Revealing an agent's parcel, on the rules' thread. It is part of kernel.c.
 *
 * It stamps the rows and sieves out the few that Python must look at. A row passes unseen only if it is alone with its
 * key, or is one of a claim and a record that say the same. The numbers below are those of ledger/reported.py.
 */

enum { CURRENT, ENDED, FORGOTTEN };
enum { CLAIM, UNBOUND, BINDING, WITNESS };
enum { TO_JUDGE, WATCHED_KEY, WATCHED_PARENT, TO_PLACE };
#define NO_SUBNET UINT32_MAX

typedef struct {
    uint64_t place;      /* The last that Python was shown. */
    uint32_t last;       /* A link to its newest address. Each leads on through `kin`. */
    uint32_t registered; /* Its registrar has reported. */
} Subnet;

typedef struct {
    uint64_t claim_count; /* Out. */
    const Lot *lot;
    const Layout *layout;
    uint64_t *seen; /* COUNTS: where readers stop. */
    Subnet *subnets;
    uint64_t *noted;          /* Out: a row, then in the lowest byte its table and one of the above, times 16. */
    uint64_t *claims;         /* Out: each subnet in which it has current claims, and in the low half the source. */
    const uint8_t *sieves[2]; /* Of keys and of parents: by a hash's top bits, a bit for each table. */
    const uint32_t *numbers;  /* By label: the subnet's number plus one, or 0. */
    uint64_t label_count;
} Desk;

/* A coarse sieve that stays in the cache, and after it a fine one. */
static inline int sifted(const uint8_t *sieve, uint64_t hash, int table) {
    return sieve[hash >> 50] >> table & 1 && sieve[(1 << 14) + (hash >> 44)] >> table & 1;
}

static inline uint32_t remembered(const Table *table, uint64_t key, uint32_t link) {
    while ((link = next_with(&table->own, key, link)) && table->status[link - 1] == FORGOTTEN)
        link = table->own.links[link - 1];
    return link;
}

static int has_port(const Layout *layout, size_t address, size_t ports) {
    const Table *table = layout->tables + PORTS;
    uint64_t port = layout->tables[IPS].children.keys[address];
    uint32_t link = newest_with(&table->own, port, ports);
    return link && table->status[link - 1] == CURRENT;
}

static int agrees(const Layout *layout, size_t row, size_t other, int same_port) {
    const Table *table = layout->tables + IPS;
    uint8_t *role = layout->role;
    size_t claim = role[row] > role[other] ? other : row, record = row + other - claim;
    if (role[claim] != UNBOUND || role[record] < BINDING || table->status[row] || table->status[other]) return 0;
    if (role[record] == WITNESS) return 1;
    if (table->children.keys[record] != layout->blank) {
        if (!same_port) return 0;
    } else if (*text_of(layout->strings, cells_of(table, record)[table->width - 1])) {
        return 0; /* Its attributes may name a card. */
    }
    role[claim] = CLAIM;
    return 1;
}

/* `binds`, if any, says for each of the summary's subnets whether this source is its registrar.
 * Returns how many rows it has noted, or -1 with nothing done if a subnet has no number. */
int64_t reveal(Desk *desk, size_t number, uint32_t source, uint32_t report, int status, const uint8_t *binds) {
    const Layout copy = *desk->layout, *layout = &copy; /* Or each byte written might be one of its pointers. */
    const Lot *lot = desk->lot;
    const Parcel *parcel = lot->parcels + number;
    const size_t tally_count = status == FORGOTTEN ? 0 : parcel->tally_count;
    const SubnetTally *tallies = (const SubnetTally *)(parcel->summary + parcel->summary_size) - tally_count;
    const uint32_t *numbers = desk->numbers;
    desk->claim_count = 0;
    for (size_t at = 0; at < tally_count; at++) {
        if (tallies[at].label >= desk->label_count || !numbers[tallies[at].label]) return -1;
        const uint64_t subnet = numbers[tallies[at].label] - 1;
        __builtin_prefetch(desk->subnets + subnet, 1);
        if (status == CURRENT && tallies[at].unmarked && !(binds && binds[at]))
            desk->claims[desk->claim_count++] = subnet << 32 | source;
    }
    uint64_t *noted = desk->noted;
    for (int t = 0; t < TABLES; t++) {
        const Table *table = layout->tables + t;
        const Hint *hints = lot->hints_of[t];
        const size_t first = parcel->firsts[t], end = parcel->ends[t];
        for (size_t row = first; row < end; row++) table->source[row] = source, table->report[row] = report;
        memset(table->status + first, status, end - first);
        if (status == FORGOTTEN && t == IPS) memset(layout->subnet + first, 0xFF, 4 * (end - first));
        for (size_t row = first; status != FORGOTTEN && hints && row < end; row++) {
            const Hint hint = hints[row];
            uint32_t other = hint.other, crowded = hint.crowded, same_port = hint.same_parent;
            if (row + AHEAD < end && t == IPS && hints[row + AHEAD].other) {
                __builtin_prefetch(table->status + hints[row + AHEAD].other - 1);
                __builtin_prefetch(layout->role + hints[row + AHEAD].other - 1, 1);
            }
            if (other && (crowded || table->status[other - 1] == FORGOTTEN)) {
                other = remembered(table, table->own.keys[row], other);
                crowded = other && remembered(table, table->own.keys[row], table->own.links[other - 1]);
                same_port = other && t == IPS && table->children.keys[row] == table->children.keys[other - 1];
            }
            int judge = t == PORTS ? !!hint.other : !!other; /* A forgotten port may have stood in for this one. */
            if (t == IPS) {
                Subnet *subnet = desk->subnets + (layout->subnet[row] = numbers[tallies[hint.subnet].label] - 1);
                layout->kin[row] = subnet->last, subnet->last = row + 1;
                layout->role[row] = hint.marked ? WITNESS : binds && binds[hint.subnet] ? BINDING : UNBOUND;
                if (other && !crowded) judge = !agrees(layout, row, other - 1, same_port);
                /* A record's source shares in the claim's trouble, whichever port the record names. */
                if (other && !judge && !same_port && layout->role[row] >= BINDING &&
                    sifted(desk->sieves[1], table->children.keys[other - 1], t))
                    *noted++ = (uint64_t)(other - 1) << 8 | WATCHED_PARENT << 4 | t;
                if (layout->role[row] == UNBOUND && subnet->registered) layout->role[row] = CLAIM, judge = 1;
                if (layout->role[row] < BINDING && hint.place != NO_PORT && hint.place != subnet->place) {
                    *noted++ = row << 8 | TO_PLACE << 4 | t;
                    if (hint.place > SEVERAL_PORTS && status == CURRENT && has_port(layout, row, parcel->ends[PORTS]))
                        subnet->place = hint.place;
                }
            } else if (sifted(desk->sieves[0], table->own.keys[row], t)) {
                *noted++ = row << 8 | WATCHED_KEY << 4 | t;
            }
            if (judge) *noted++ = row << 8 | TO_JUDGE << 4 | t;
            else if (table->parent_column && sifted(desk->sieves[1], table->children.keys[row], t))
                *noted++ = row << 8 | WATCHED_PARENT << 4 | t;
        }
    }
    memcpy(desk->seen, parcel->ends, sizeof parcel->ends);
    return noted - desk->noted;
}

typedef struct {
    const Layout *layout;
    uint8_t *marks; /* Out, over zeros. */
} Claiming;

/* An item is an address. Marks enough current claims to show every subnet of every source. */
void mark_claims(const void *argument, size_t from, size_t to) {
    const Claiming *job = argument;
    const Table *table = job->layout->tables + IPS;
    const uint32_t *subnet = job->layout->subnet, *source = table->source;
    const uint8_t *role = job->layout->role, *status = table->status;
    uint64_t seen[1024] = {0};
    for (size_t row = from; row < to; row++) {
        if (role[row] >= BINDING || status[row] != CURRENT) continue;
        const uint64_t pair = (uint64_t)subnet[row] << 32 | source[row];
        if (seen[subnet[row] % 1024] != pair) seen[subnet[row] % 1024] = pair, job->marks[row] = 1;
    }
}

typedef struct {
    const Layout *layout;
    Subnet *subnets;
} Kinship;

typedef struct {
    Kinship kinship;
    uint64_t first;
} Relate;

/* An item is an address, from `first` on. They are not independent. */
void link_kin(const void *argument, size_t from, size_t to) {
    const Kinship *job = argument;
    const size_t first = ((const Relate *)argument)->first;
    for (size_t row = first + from; row < first + to; row++) {
        if (job->layout->subnet[row] == NO_SUBNET) continue;
        Subnet *subnet = job->subnets + job->layout->subnet[row];
        job->layout->kin[row] = subnet->last, subnet->last = row + 1;
    }
}

typedef struct {
    Kinship kinship;
    const int64_t *numbers; /* An item is a subnet. They are not independent. */
    uint64_t first, roles;  /* Rows from this one on; a bit for each role that is wanted. */
    int64_t *found;         /* Out: how many rows, and then those. */
} Walk;

void walk_kin(const void *argument, size_t from, size_t to) {
    const Walk job = *(const Walk *)argument;
    const uint32_t *kin = job.kinship.layout->kin;
    const uint8_t *role = job.kinship.layout->role;
    size_t count = 0;
    for (size_t at = from; at < to; at++)
        for (uint32_t link = job.kinship.subnets[job.numbers[at]].last; link > job.first; link = kin[link - 1])
            if (job.roles >> role[link - 1] & 1) job.found[++count] = link - 1;
    job.found[0] = count;
}
