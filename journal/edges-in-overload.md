# Edges in overload, and what a call costs them

A pool of HTTP/1.1 callers confirmed about 230 of 2,200 calls a second for good after a stall of 2 s, and all of them within 4 s once the first calls of its new connections were refused.
