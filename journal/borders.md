# Whole transactions across moves
