# Five ways in which a base or a data file is misjudged

**Found by** an independent tester (a model), part: the fixes for disks.

| How it shows | Promise | Cause |
| --- | --- | --- |
| A running VM rests on a volume under its bare id, which storage exports to its host. `plan leftovers` lists that export, and `apply` removes it under the guest. A provision is rightly refused | The store proves that each step removes a leftover | Only `storage_node` heeds `on_bases`. `leftovers.exports` and the grounds of `unexport` go by attachments, and such a base has none |
| `volumes.source` is `/share/{volume}/disk.img`. A stopped VM rests on such a volume, and it is given out. The manual says that whatever fits `volumes.source` is listed | 5 | `possible_ids` takes only the last part of the path and of the pattern |
| A running VM's data file is `volume-UUID/disk.img` on a file server. It is given out if the VM is nova's, or if its own disk is also called `disk.img` | 5 | `open_images` looks for an id in the last part only, drops a nameless file of nova's, and takes a file for known by that last part |
| A volume has ceased to be multi-attach since the backup, and a VM rests on it through a local link. It is given to another VM. With no link it is refused | 5 | The `link-target` of a base is `shareable`, and lacks `backing-store` in `features`. So `proofs._shares` takes it to bear the backup out |
| A stopped VM's volume rests on a template on a healthy file server, a flat VMDK. An unrelated volume is refused. With a sparse VMDK it is given out | 6 | `_data_files` yields the template's extent, which has no id and is not marked as a template. So the host is unsure of its attachments |

**Fix,** in the same order.

1. `unsure.hosts_resting_on` serves provisions, drafts and the proof of each `unexport`. No release reported `bases`, so no released log changes its meaning.
2. `possible_ids` also fits the folder that holds `{volume}` in `volumes.source`.
3. `open_images` seeks the id in the whole path. It takes a nameless file for known only if its folder's name agrees too.
4. A base's data file, or another name for a base, has `backing-store` among its features.
5. A template's nameless extent is a template.

**Cost.** While a VM rests on a bare-id volume, no plan removes any export of it, even to another host. `bases` does not say which VM it is, so nothing tells whether that VM is on its way there.

A nova VM's data file with no `volume-UUID` anywhere in its path was [a further bug](novas-data-file.md).

**Test.** tests/real/machines/test_images_misjudged.py. Each passes with `ROLLCALL_CONTROL=1`.
