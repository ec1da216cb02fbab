# One playbook

**Problem.** An independent tester (a model) installed the store by hand on five machines, wrote their own timer and scrape job, and had no dashboard and no way to uninstall.
Colleagues' certificates always lasted five years, and nothing listed them.

**Chosen.** deploy/site.yml uses only Ansible's built-in modules, and the commands that the manual has.

| Decision | Why | Not chosen |
| --- | --- | --- |
| Each release in a folder of its own, named by its wheels' checksums | A failed install stops nothing, and the outage is only the restart | One environment, upgraded in place. Its files would change under running replicas |
| A replica's folder is deleted from the operator's machine before that replica can start | A second run on a new disk would otherwise plant a founder's empty log. With no folder, it enrols a replacement | Keeping it for a retry |
| A host runs the bundle only if the release, the sources or its roster line has changed | Every bundle has a new token, so it enrols and restarts each agent that runs it | Keeping one bundle. It expires in four hours |
| Removal refuses during an incident | A held daemon would stay stopped, with no agent to release it | |
| Removal keeps the data | An agent's fence and its record of requests cannot be made again | |
| Prometheus's own file is left alone | Debian 12's version cannot include another file's jobs, and editing a user's YAML loses its comments | |
| The record of certificates is a copy of each, beside the keys | It needs no format of its own, and no store | A list in the ledger, which `enroll` could not reach with no network |

**Tested** on four nodes with a real systemd (`make test-playbook`). Its upgrade is between two builds of one source, so it shows the order, and not a migration.
A real Prometheus answers each panel's query. No Grafana has drawn the dashboard.

**What failed.** The first test of the order read systemd's times of stopping, which it forgets once the unit is unloaded. It now watches which releases run at once.
