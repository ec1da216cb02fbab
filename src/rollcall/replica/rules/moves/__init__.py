"""Whether something that no host reports may still be alive.

A departure needs an arrival of its own, or a deletion. A binding or an export that outlasts its VM is a *trace*, and
keeps the VM from reading `absent`.
"""
