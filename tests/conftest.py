import os
import signal

# A run started in the background inherits an ignored SIGINT, and so would the programs that tests send Ctrl-C to.
signal.signal(signal.SIGINT, signal.default_int_handler)

# As the command line does. Otherwise numpy starts a spinning thread for each core, in every process that a test starts.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
