# A restore into MySQL changed its collation

An independent tester (a model) restored a dump of MySQL 8 into MySQL 8, and got "Duplicate entry" for two tags that differ in an emoji.

**Cause.** The splitting of dumps replaced `utf8mb4_0900_ai_ci` with `utf8mb4_general_ci` for every server. That was written for the scratch server, which is MariaDB,
and `backup restore` later took the same code. `general_ci` gives all characters beyond the basic plane one weight, and ignores trailing spaces.

**Fix.** The restore asks the server for its collations, and replaces only one of MySQL 8's that it lacks. The stand-in is `unicode_520_nopad_ci`, or `nopad_bin`
for one that heeds case or accents, since those keep apart what the original does. So the scratch server takes such a dump too, which it did not. The command names each replacement.

The test on MariaDB failed before with "Duplicate entry". Only the tester's script tried MySQL 8 as the target of `backup restore`.
