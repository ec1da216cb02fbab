# Timing the whole recovery

The headline of 2.9 s runs from the operator's order until the rebuild has settled. The operator waits from the loss until the first new VM.
`python -m benchmarks.recovery` times that, by the commands of docs/openstack.md. At a tenth of Larkspur it took 529 s on a shared machine, of which the rebuild was 8.
