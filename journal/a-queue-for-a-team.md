# A queue that a team can work

**Problem.** An independent tester (a model) found that the runbook says to ask the owners, but no item named one. Nobody could note who was on an item, or bring in a list of
answers. `approve` printed 1,181 lines for 62 steps, and the tester typed the count unread. A lost site left an item for each rack.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| An item's key | A digest of its cause's id, after a letter | A counter: every passing conflict would need an entry in the log. The id itself has spaces, and up to 64 KiB |
| Where assignments live | In the log, as a decision, the last 100,000 | In the file alone: two colleagues would each have their own |
| What a row says to keep | A side's letter | Its id. A spreadsheet turns the host `007` into 7 and `1e5` into 100000, and either may be another host |
| How a stale row is known | By a digest of the sides' rows, links and VMs, which the store checks as it drafts | By the log position: any report would make every row stale. By the sides' names: the copy to keep may have stopped |
| A file with some stale rows | Refused whole, unless `--skip-refused` | Leaving them out by default: the warning scrolls past, and a customer is told that it is done |
| A blank `how` | Reversible, or else refused | The removal that `resolve` defaults to. One stray letter would delete a VM |
| The summary's owners | The project in a signed row, or else the store's word in the plan, whose digest each approval has | Asking the store at `approve`, which must work with no network. The rows alone: plain libvirt's name no project |
| A site's command | `attest --item KEY-VERSION` | Every rack as an option: 80 of them. `--all-silent`: it takes in a rack that fell silent after the operator looked |
| Which racks are a site | Those in which only a switch may answer, by the `site` column if there is one | Every silent host: in a large fleet some are always silent for reasons of their own, and would be attested with the site |

A row's version also has a digest of the assignee and note as they were written. So an import can tell an edited cell from an old one, and leaves a colleague's newer word alone.

**Formulas.** An apostrophe before a leading `=` is not enough. Where the list separator is a semicolon, a spreadsheet splits our line at each `;` in a VM's name,
so the mark goes after those too. It is taken off again on the way in, since `@ana` and `- waiting` are what people write.

**Measured.** `python -m benchmarks.lost_site`, on Larkspur at scale 2.4 (10,080 hosts) with every third rack dark, three times in turn on a busy machine:

| | Items about silent hosts | CPU for the whole queue |
| --- | --- | --- |
| By rack, with no customers | 81 | 3.81 s (cold), 1.56 s, 1.58 s |
| As it is | 2 | 1.57 s, 1.51 s, 1.43 s |

With 5,000 duplicate addresses, a page of the queue takes 0.7 s, and every item 2.4 s. We did not time that before the change.
On the small drill, `approve` prints 46 lines for 3,666 steps, and `--show` 7,416. Of 46 ways in which spreadsheets and people save a file, 43 read the same. An empty file is refused, one with only its header has no rows, and one failed in the test's own printing.
