# Who should hold copies when there are hundreds of routers?
