"""Whether something that no host reports may still be alive.

Its last host holds it for as long as a migration can take. If it left by migration and was never seen again, it stays
`moving` after that. A binding or an export that outlasts its VM is a *trace*, and keeps the VM from reading `absent`.
"""
