# Where the time goes

## The questions

Our own machine is shared with other work, and its agents fill the cores at three times Larkspur. So two questions need other machines.

1. Where does OpenStack's whole night go at Larkspur's size, on 32 cores that do nothing else? One machine answers that.
2. Where does the rebuild wait when each replica and each few agents have a machine of their own, at Larkspur's size and at ten times that?
