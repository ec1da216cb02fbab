# A subnet read `complete` beside an `unknown` address

An independent tester (a model) found this. A registrar rebooted without a binding that a VM might still await, so that address read `unknown`. Its subnet still read `complete`.

**Cause.** A subnet's scope looked for hidden addresses only while some VM was unsure or had a folder. [Narrow doubts](../narrow-doubts.md) had added lost bindings to the hidden addresses, but not to that shortcut.

**Fix.** The scope asks for lost bindings itself, and names them as its reason. No release had this, and nothing was given out wrongly.
