ronde_add_module(io DEPENDS ronde_base)
