# What the fixes of 0.7 cost
