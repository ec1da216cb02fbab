"""The number of each protocol that a security rule may name. Empty stands for any."""

PROTOCOLS = {"icmp": "1", "tcp": "6", "udp": "17", "ipv6-icmp": "58", "icmpv6": "58", "sctp": "132"}
PROTOCOLS |= {"igmp": "2", "ipip": "4", "gre": "47", "esp": "50", "ah": "51", "ospf": "89", "vrrp": "112", "0": ""}
PROTOCOLS |= {"egp": "8", "dccp": "33", "rsvp": "46", "pgm": "113", "udplite": "136", "hopopt": "", "ip": ""}
PROTOCOLS |= {"ipv6-encap": "41", "ipv6-route": "43", "ipv6-frag": "44", "ipv6-nonxt": "59", "ipv6-opts": "60"}
