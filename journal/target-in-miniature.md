# The fleet's target in miniature

## The question

The feed, slow machines, repair and batch reads had each been measured alone. Do the limits hold when they run together, over TLS and on modelled hard disks?
At which share of the fleet's load per disk do they break, and which resource binds then?
