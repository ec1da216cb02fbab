# Holds
