ronde_add_module(history DEPENDS ronde_io ronde_workload)
