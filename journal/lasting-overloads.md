# Lasting overloads, and batch reads

**Problem.** At twice the capacity for real-size cold views, 72% of hot reads were late, and cold goodput fell to 7 to 15% of its peak. A crawler got half of the viewers refused.

**Question for the 32-core machine.** Which signal and which limit keep cold goodput near its peak at both sizes, beside hot reads?
