# The speed of the fluid pass
